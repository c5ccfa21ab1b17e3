package skycube.cube;

/** How often a site reports a query's open windows, from the fastest pace to the slowest. A seal is reported as soon at every pace. */
public enum ReportPace {
    /** As the query's refresh says. */
    AT_REFRESH,

    /** As seldom as the promised 15 s allow. */
    SELDOM,

    /** Only when one of its windows has been sealed. */
    AT_SEALS,

    /** Only when a hub asks for a window. The site does not total it meanwhile, since all its windows have been final. */
    ON_REQUEST
}
