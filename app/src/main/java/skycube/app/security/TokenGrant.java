package skycube.app.security;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import skycube.cube.Digest;
import skycube.outer.Quota;
import skycube.outer.ReaderScope;

/**
 * What the bearer of one token may do.
 *
 * @param where the condition that every record must meet which the bearer sees or counts
 * @param lookups with a condition, the only lookups that its SQL may read
 * @param sites for an ingest token, the only sites that take it. All do if it is empty
 * @param tolerateMissing what {@code skycube.tolerate_missing} is at first in its sessions at the PostgreSQL port
 */
public record TokenGrant(
        String name,
        Role role,
        Optional<String> where,
        List<String> lookups,
        List<String> sites,
        Quota quota,
        double tolerateMissing) {
    /** Each of the last three may do all that the one before it may, but none of them saves records. */
    public enum Role {
        INGEST,
        READ,
        WRITE,
        ADMIN;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** @throws IllegalArgumentException if the role has no use for one of the limits */
    public TokenGrant {
        require(
                where.isEmpty() || role == Role.READ || role == Role.WRITE,
                "only the roles read and write take a condition");
        require(lookups.isEmpty() || where.isPresent(), "a token without a condition reads all lookups, so name none");
        require(
                sites.isEmpty() || role == Role.INGEST,
                "only the role ingest takes sites; for a reader, name them in a condition");
        require(
                quota.equals(Quota.UNLIMITED) || role != Role.INGEST,
                "the role ingest asks nothing, so it takes no quota");
        require(tolerateMissing == 0 || role != Role.INGEST, "the role ingest asks nothing, so it takes no tolerance");
    }

    public TokenGrant(String name, Role role, Optional<String> where, List<String> lookups, List<String> sites) {
        this(name, role, where, lookups, sites, Quota.UNLIMITED, 0);
    }

    static TokenGrant unlimited(String name, Role role) {
        return new TokenGrant(name, role, Optional.empty(), List.of(), List.of());
    }

    /**
     * As its queries and lookups name it. That includes the condition, so a token that is made anew under the same name never reads the
     * answers that were made under a wider one.
     */
    public String owner() {
        return where.map(text -> name + "@" + HexFormat.of().toHexDigits(Digest.of(text)))
                .orElse(name);
    }

    public static boolean hasCondition(String owner) {
        return ReaderScope.hasCondition(owner);
    }

    public ReaderScope scope() {
        return new ReaderScope(owner(), where, lookups, quota);
    }

    public boolean mayChangeWhatBelongsTo(String owner) {
        return role == Role.ADMIN || owner.equals(owner());
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new IllegalArgumentException(problem);
        }
    }
}
