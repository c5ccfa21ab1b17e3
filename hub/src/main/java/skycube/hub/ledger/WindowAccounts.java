package skycube.hub.ledger;

import skycube.wire.Report.Withheld;

/** Sums over all the sites' totals of one window. They are kept as those change, since thousands of windows are asked for them again and again. */
final class WindowAccounts {
    /** One site's totals, and what they last counted for. */
    static final class Account {
        final SiteTotals totals;
        private final WindowAccounts counted = new WindowAccounts();

        Account(SiteTotals totals) {
            this.totals = totals;
        }
    }

    /** These three count sites. */
    int pressed;

    int withholding;
    int open;

    long groups;
    long memoryBytes;
    long objectBytes;
    long heapBytes;

    /** Counts the site's totals as they are now. */
    void update(Account account) {
        remove(account);
        account.counted.measure(account.totals);
        add(account.counted, 1);
    }

    void remove(Account account) {
        add(account.counted, -1);
    }

    private void measure(SiteTotals site) {
        pressed = site.withheld() instanceof Withheld withheld && withheld.pressed() ? 1 : 0;
        withholding = site.caps() != null ? 1 : 0;
        open = site.isComplete() ? 0 : 1;
        groups = site.groups().size();
        memoryBytes = site.memoryBytes();
        objectBytes = site.objectBytes();
        heapBytes = site.heapBytes();
    }

    private void add(WindowAccounts other, int times) {
        pressed += times * other.pressed;
        withholding += times * other.withholding;
        open += times * other.open;
        groups += times * other.groups;
        memoryBytes += times * other.memoryBytes;
        objectBytes += times * other.objectBytes;
        heapBytes += times * other.heapBytes;
    }
}
