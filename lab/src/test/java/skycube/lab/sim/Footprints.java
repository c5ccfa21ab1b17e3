package skycube.lab.sim;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts the objects that a part of the product holds on to. */
final class Footprints {
    private Footprints() {}

    /** By class, the objects of that package and those below it that the root reaches through them and collections. */
    static Map<String, Integer> objectsOf(Object root, String inPackage) {
        var counts = new TreeMap<String, Integer>();
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        var queue = new ArrayDeque<>(List.of(root));
        while (!queue.isEmpty()) {
            Object object = queue.remove();
            String name = object.getClass().getName();
            Stream<?> held = switch (object) {
                case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
                case Collection<?> collection -> collection.stream();
                case Object[] array -> Stream.of(array);
                default -> name.startsWith(inPackage) ? fieldsOf(object) : Stream.empty();
            };
            if (name.startsWith(inPackage)) {
                counts.merge(name.substring(name.lastIndexOf('.') + 1), 1, Integer::sum);
            }
            held.filter(Objects::nonNull).filter(seen::add).forEach(queue::add);
        }
        return counts;
    }

    private static Stream<Object> fieldsOf(Object object) {
        return Stream.of(object.getClass().getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .map(field -> read(field, object));
    }

    private static Object read(Field field, Object object) {
        try {
            field.setAccessible(true);
            return field.get(object);
        } catch (IllegalAccessException e) {
            throw new AssertionError(e);
        }
    }
}
