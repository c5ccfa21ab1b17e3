package skycube.outer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import skycube.hub.model.LookupIndex;
import skycube.hub.model.LookupUpload;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.outer.tree.Trees;

/** The lookups of a node's catalog as tables. It is safe for any thread. */
public final class Lookups {
    /** A lookup, and the upload that it came from. */
    public record Version(LookupUpload upload, LookupTable table) {}

    private static final int TABLES_KEPT = 64;

    private final Supplier<LookupIndex> index;
    private final Cache<Long, LookupTable> byUpload = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(TABLES_KEPT)
            .softValues()
            .build();

    public Lookups(Supplier<LookupIndex> index) {
        this.index = index;
    }

    /** @param name in any case */
    public Optional<Version> current(String name) {
        return index.get().current(Trees.lower(name)).map(this::version);
    }

    public List<Version> all() {
        return index.get().current().stream().map(this::version).toList();
    }

    /** The lookup that a query means by that name. */
    public Optional<Version> named(TableName name) {
        return Trees.lower(name.schema()).matches("|main|public") ? current(name.name()) : Optional.empty();
    }

    public TableCatalog catalog() {
        return name -> named(name).map(Version::table);
    }

    /** @throws UnansweredException if it has not come yet */
    public LookupTable upload(long id) {
        return Optional.ofNullable(byUpload.getIfPresent(id))
                .or(() -> index.get().whole(id).map(upload -> version(upload).table()))
                .orElseThrow(() -> new UnansweredException(
                        UnansweredException.Reason.NOT_YET,
                        "the query's lookup has not reached this hub yet; ask again"));
    }

    private Version version(LookupUpload upload) {
        return new Version(upload, byUpload.get(upload.id(), _ -> new LookupTable(upload.content())));
    }
}
