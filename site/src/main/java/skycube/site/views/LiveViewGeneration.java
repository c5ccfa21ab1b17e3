package skycube.site.views;

/**
 * One unbroken stretch of time for which a view is totalled live. A view that is dropped and kept again, or that lives
 * through a reset, gets a new generation. So what was totalled for the old one can never be counted with it.
 *
 * @param serial unique within the process
 * @param from the oldest slice that was open at its start; it knows nothing of those before
 */
record LiveViewGeneration(long serial, SiteSpecializedView view, long from) {}
