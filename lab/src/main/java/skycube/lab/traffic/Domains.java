package skycube.lab.traffic;

/** The domains of a profile, numbered by their worldwide rank, with the traits that are the same at every site. */
public final class Domains {
    private static final String[] HOSTS = {"www", "img", "static", "api", "video", "assets", "dl", "media"};
    private static final String[] ENDINGS = {"com", "com", "com", "net", "org", "io", "de", "tv"};
    private static final String CONSONANTS = "bcdfghklmnprstvz";
    private static final String VOWELS = "aeiou";
    private static final int SYLLABLES = CONSONANTS.length() * VOWELS.length();
    private static final int HOSTS_PER_CUSTOMER = 4;

    private final Profile profile;

    public Domains(Profile profile) {
        this.profile = profile;
    }

    /** Such as {@code img.kotumira.net}. No two are equal, and about four of very different rank share a parent. */
    public String name(int domain) {
        if (!profile.names().isEmpty()) {
            return profile.names().get(domain);
        }
        int host = domain / customers();
        return HOSTS[(host + (int) (trait(domain % customers(), 0) >>> 61)) % HOSTS.length] + "." + parent(domain);
    }

    public String parent(int domain) {
        if (!profile.names().isEmpty()) {
            return name(domain).substring(name(domain).indexOf('.') + 1);
        }
        int customer = domain % customers();
        long roll = trait(customer, 1);
        var name = new StringBuilder();
        // Two syllables by chance, so that names do not sort by rank, then the number, so that they differ.
        syllable(name, Math.floorMod(roll, SYLLABLES));
        syllable(name, Math.floorMod(roll >> 16, SYLLABLES));
        for (int rest = customer; rest > 0; rest /= SYLLABLES) {
            syllable(name, rest % SYLLABLES);
        }
        return name + "." + ENDINGS[(int) (roll >>> 61)];
    }

    /** The median size of the domain's objects. */
    public double typicalBytes(int domain) {
        return 30_000 * StrictMath.exp(1.2 * HashedRandom.normal(trait(domain, 2)));
    }

    public double typicalLatencyMicros(int domain) {
        return 9_000 * StrictMath.exp(0.5 * HashedRandom.normal(trait(domain, 3)));
    }

    /** The share of 5xx replies. In any two minutes, one domain in 200 has an incident at its origin. */
    public double errorRate(int domain, long timeMillis) {
        long roll = trait(domain, 4);
        long spell = (timeMillis + (roll & 0xffff)) / 120_000;
        boolean hasIncident = HashedRandom.unit(HashedRandom.roll(roll, spell)) < 0.005;
        return hasIncident ? 0.25 : usualErrorRate(domain);
    }

    double usualErrorRate(int domain) {
        long roll = trait(domain, 4);
        return 0.012 * HashedRandom.unit(roll) * HashedRandom.unit(roll);
    }

    /** How popular the domain is at one site and time, in no particular unit. */
    public double weight(int domain, String site, long timeMillis) {
        long roll = HashedRandom.roll(trait(domain, 5), site.hashCode());
        double periodMillis = 300_000 + 1_500_000 * HashedRandom.unit(roll << 24);
        double swing = StrictMath.sin(2 * Math.PI * (timeMillis / periodMillis % 1 + HashedRandom.unit(roll << 44)));
        return StrictMath.exp(0.5 * HashedRandom.normal(roll)
                + profile.drift() * swing
                - profile.skew() * StrictMath.log(domain + 3));
    }

    private int customers() {
        return Math.ceilDiv(profile.domains(), HOSTS_PER_CUSTOMER);
    }

    private long trait(int domain, int which) {
        return HashedRandom.roll(profile.seed() * 8 + which, domain);
    }

    private static void syllable(StringBuilder name, int number) {
        name.append(CONSONANTS.charAt(number / VOWELS.length())).append(VOWELS.charAt(number % VOWELS.length()));
    }
}
