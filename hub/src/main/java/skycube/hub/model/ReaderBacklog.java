package skycube.hub.model;

/**
 * The finals that a hub has yet to make for one definition of a query over answers. All times are starts of its windows.
 *
 * @param madeBefore each earlier window has its final here, or cannot get it here
 * @param wantedFrom earlier windows have expired, or end long before any that their sources have. They are made only if somebody reads them
 * @param readyBefore later windows may wait for a source's final
 */
public record ReaderBacklog(DefinitionPeriod period, long madeBefore, long wantedFrom, long readyBefore) {}
