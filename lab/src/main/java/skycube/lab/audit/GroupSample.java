package skycube.lab.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Which groups of a large answer the two-step audit checks, so that its files stay small: those on the first page, and
 * those whose keys have the least hashes. Every site, and the claim, names the hash below which it left nothing out, so
 * the groups below the least of those limits are whole everywhere: a fair sample, which also shows rows that are
 * missing.
 */
final class GroupSample {
    static final int SAMPLED_GROUPS = 200;

    /** Sorts after every hash. */
    static final String NO_LIMIT = "z";

    private static final int PAGE_ROWS = 200;

    private GroupSample() {}

    static int pageRows(SelectClauses select) {
        return select.limit().isEmpty() ? PAGE_ROWS : Math.max(PAGE_ROWS, Integer.parseInt(select.limit()));
    }

    static Set<String> pageKeys(SelectClauses select, ClaimedFinal claim) {
        return claim.rows().stream().limit(pageRows(select)).map(select::keyOf).collect(Collectors.toSet());
    }

    /** The least hash that a sample of these rows leaves out. It is the same for a claim and for that claim thinned. */
    static String limit(SelectClauses select, ClaimedFinal claim) {
        return claim.rows().stream()
                .map(row -> hash(select.keyOf(row)))
                .sorted()
                .skip(select.showsItsKeys() ? SAMPLED_GROUPS : Long.MAX_VALUE)
                .findFirst()
                .orElse(NO_LIMIT);
    }

    /** The claim's first page, and its other rows whose hashes pass. */
    static ClaimedFinal keep(SelectClauses select, ClaimedFinal claim, Predicate<String> hashes) {
        Set<String> page = pageKeys(select, claim);
        return claim.withRows(claim.rows().stream()
                .filter(row -> page.contains(select.keyOf(row)) || hashes.test(hash(select.keyOf(row))))
                .toList());
    }

    /** As DuckDB's {@code md5}. */
    private static String hash(String key) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(key.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
