package skycube.outer.cut;

/** What a cut may ask of the sites beyond plain totals. Each includes those after it, and the cutter tries them in this order. */
enum SiteAbilities {
    /** They total a {@link FormulaAggregate}, and rank values for a {@link TopRowAggregate}. */
    FORMULAS,
    /** Their DuckDB works out a {@link SiteExpression}. */
    EXPRESSIONS,
    NONE
}
