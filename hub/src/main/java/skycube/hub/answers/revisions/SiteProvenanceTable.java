package skycube.hub.answers.revisions;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.hub.answers.revisions.AnswerProvenance.Knowledge;
import skycube.hub.ledger.SourceFrames;
import skycube.wire.FrameChainId;

/**
 * Holds an {@link AnswerProvenance}'s entries for all sites in a few arrays. Thousands of revisions are replaced every
 * second, and an object for each site would be most of the garbage collector's work. Only its maker appends to it, and
 * then any thread may read it.
 */
public final class SiteProvenanceTable extends AbstractMap<String, Knowledge> {
    private static final int LOSS_AT = 0;
    private static final int THROUGH = 1;
    private static final int WHOLE_AT = 2;
    private static final int OUTDONE = 3;
    private static final int END_OF_SOURCES = 4;
    private static final int FACTS = 5;

    private final List<String> sites;
    private final LongArrayList facts;

    /** By source: its chain, and its first and last frame. */
    private final List<FrameChainId> chains;

    private final LongArrayList frames;
    private int wholeSites;

    public SiteProvenanceTable(int expectedSites) {
        sites = new ArrayList<>(expectedSites);
        facts = new LongArrayList(FACTS * expectedSites);
        chains = new ArrayList<>(expectedSites);
        frames = new LongArrayList(2 * expectedSites);
    }

    static SiteProvenanceTable copyOf(Map<String, Knowledge> bySite) {
        var table = new SiteProvenanceTable(bySite.size());
        new TreeMap<>(bySite).forEach(table::append);
        return table;
    }

    /** The sites must come in the order of their names. */
    public void append(String site, Knowledge knowledge) {
        sites.add(site);
        for (int index = 0; index < knowledge.sources().size(); index++) {
            SourceFrames source = knowledge.sources().get(index);
            chains.add(source.chain());
            frames.add(source.firstFrame());
            frames.add(source.lastFrame());
        }
        facts.add(knowledge.lossAt());
        facts.add(knowledge.through());
        facts.add(knowledge.wholeAt());
        facts.add(knowledge.outdone());
        facts.add(chains.size());
        wholeSites += knowledge.wholeAt() >= 0 ? 1 : 0;
    }

    /** How many of the sites are known to have withheld nothing at some position. */
    int wholeSites() {
        return wholeSites;
    }

    @Override
    public int size() {
        return sites.size();
    }

    @Override
    public @Nullable Knowledge get(Object site) {
        int place = site instanceof String name ? Collections.binarySearch(sites, name) : -1;
        return place < 0 ? null : at(place);
    }

    @Override
    public void forEach(BiConsumer<? super String, ? super Knowledge> action) {
        for (int place = 0; place < sites.size(); place++) {
            action.accept(sites.get(place), at(place));
        }
    }

    @Override
    public Set<Map.Entry<String, Knowledge>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public int size() {
                return sites.size();
            }

            @Override
            public Iterator<Map.Entry<String, Knowledge>> iterator() {
                return IntStream.range(0, sites.size())
                        .mapToObj(place -> Map.entry(sites.get(place), at(place)))
                        .iterator();
            }
        };
    }

    private Knowledge at(int place) {
        int first = place == 0 ? 0 : (int) fact(place - 1, END_OF_SOURCES);
        var sources = new SourceFrames[(int) fact(place, END_OF_SOURCES) - first];
        for (int index = 0; index < sources.length; index++) {
            sources[index] = source(first + index);
        }
        return new Knowledge(fact(place, LOSS_AT), fact(place, THROUGH), fact(place, WHOLE_AT), List.of(sources), (int)
                fact(place, OUTDONE));
    }

    private SourceFrames source(int index) {
        return new SourceFrames(chains.get(index), frames.getLong(2 * index), frames.getLong(2 * index + 1));
    }

    private long fact(int place, int which) {
        return facts.getLong(FACTS * place + which);
    }
}
