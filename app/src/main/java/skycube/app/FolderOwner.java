package skycube.app;

import java.util.List;

/**
 * Whom a {@link DataFolder} belongs to.
 *
 * @param formerNames those that the same node had in the clusters from which its own was refounded
 */
public record FolderOwner(String name, List<String> formerNames) {
    boolean hasHadName(String found) {
        return name.equals(found) || formerNames.contains(found);
    }
}
