package skycube.lab.sim.world;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the memory that some objects keep reachable, the same on every run. It reads the fields of our classes and
 * of libraries, and goes through the JDK's collections by their interfaces. It stops at the simulator's own objects and
 * at the JDK's other classes, and does not see static fields.
 */
public final class HeapSizeEstimator {
    private static final int HEADER_BYTES = 16;
    private static final int FIELD_BYTES = 8;
    private static final int ENTRY_BYTES = 32;

    private record Reached(Object object, String holder) {}

    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Queue<Reached> waiting = new ArrayDeque<>();
    private final Map<String, Long> bytesByHolder = new TreeMap<>();

    private HeapSizeEstimator() {}

    public static HeapSizeEstimator of(List<Object> roots) {
        var census = new HeapSizeEstimator();
        roots.forEach(root -> census.reach(root, "root"));
        while (census.waiting.poll() instanceof Reached(Object object, String holder)) {
            census.bytesByHolder.merge(holder, HEADER_BYTES + census.visit(object, holder), Long::sum);
        }
        return census;
    }

    /** Returns the bytes by the field through which they were first reached. A record's parts count for its holder. */
    public Map<String, Long> bytesByHolder() {
        return bytesByHolder;
    }

    public long bytes() {
        return bytesByHolder.values().stream().mapToLong(Long::longValue).sum();
    }

    public long instancesOf(Class<?> type) {
        return seen.stream().filter(type::isInstance).count();
    }

    private void reach(@Nullable Object object, String holder) {
        if (object != null && !object.getClass().getName().startsWith("skycube.lab.") && seen.add(object)) {
            waiting.add(new Reached(object, holder));
        }
    }

    private long visit(Object object, String holder) {
        if (!object.getClass().isArray() && !object.getClass().getModule().isNamed()) {
            return visitFields(object, holder);
        }
        return switch (object) {
            case byte[] bytes -> bytes.length;
            case Object[] objects -> 4 * reachAll(Arrays.asList(objects), holder);
            case String text -> HEADER_BYTES + text.length();
            case Map<?, ?> map -> ENTRY_BYTES / 2 * (reachAll(map.keySet(), holder) + reachAll(map.values(), holder));
            case Set<?> set -> ENTRY_BYTES * reachAll(set, holder);
            case Collection<?> list -> 4 * reachAll(list, holder);
            case Optional<?> optional -> 4 * reachAll(optional.stream().toList(), holder);
            case AtomicReference<?> reference -> 4 * reachAll(Collections.singleton(reference.get()), holder);
            default -> FIELD_BYTES * (object.getClass().isArray() ? (long) Array.getLength(object) : 1);
        };
    }

    private long reachAll(Collection<?> objects, String holder) {
        objects.forEach(object -> reach(object, holder));
        return objects.size();
    }

    private long visitFields(Object object, String holder) {
        long bytes = 0;
        for (Class<?> type = object.getClass();
                type != null && !type.getModule().isNamed();
                type = type.getSuperclass()) {
            boolean isHolder = type.getName().startsWith("skycube.") && !type.isRecord() && !type.isHidden();
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    bytes += FIELD_BYTES;
                    if (!field.getType().isPrimitive()) {
                        reach(read(field, object), isHolder ? type.getSimpleName() + "." + field.getName() : holder);
                    }
                }
            }
        }
        return bytes;
    }

    private static @Nullable Object read(Field field, Object object) {
        try {
            field.setAccessible(true);
            return field.get(object);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot read " + field, e);
        }
    }
}
