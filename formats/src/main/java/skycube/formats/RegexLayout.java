package skycube.formats;

import java.util.function.Function;

/** The fields are the named groups of a regular expression. */
record RegexLayout(LinePattern pattern, Escapes escapes) implements LineLayout {
    @Override
    public boolean has(String name) {
        return pattern.hasGroup(name);
    }

    @Override
    public ParsedLine split(byte[] line, Function<Fields, ParsedLine> mapping) {
        return pattern.groupsOf(LineBoundaries.withoutTrailingSpace(line)) instanceof Function<String, String> groups
                ? mapping.apply(name -> escapes.undo(groups.apply(name)))
                : ParsedLine.Misfit.ofLayout("the line does not have the format's layout");
    }
}
