package skycube.hub.model;

/** How the registration of a standing query ended. */
public sealed interface RegistrationResult {
    /** A quorum of the sites has stored it. */
    record Registered(StandingQuery query, boolean isNew) implements RegistrationResult {}

    record NameTaken(StandingQuery holder) implements RegistrationResult {}

    /** The catalog has no room for it. Nothing was changed. */
    record CatalogFull(String detail) implements RegistrationResult {}

    /** It has a setting that the last release cannot read, and the fleet has not confirmed this release. Nothing was changed. */
    record UpgradeUnconfirmed() implements RegistrationResult {}

    /**
     * No quorum confirmed it in time, or the hub cannot rule out that the other has deleted it. It may still take
     * effect, and putting it again is safe.
     */
    record Unconfirmed() implements RegistrationResult {}
}
