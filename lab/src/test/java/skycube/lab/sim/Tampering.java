package skycube.lab.sim;

import java.lang.reflect.Proxy;
import java.lang.reflect.RecordComponent;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.hub.model.HubDependencies;
import skycube.wire.Frame;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/** Changes one thing about an object, and leaves the rest as it is. */
final class Tampering {
    private Tampering() {}

    /** A copy of the record, with its first component of that type replaced. */
    static <R extends Record, T> R replace(R record, Class<T> type, T value) {
        return replaceFirst(record, component -> component.getType() == type, value);
    }

    /** A copy of the record, with its component of that name replaced. */
    static <R extends Record> R replace(R record, String name, Object value) {
        return replaceFirst(record, component -> component.getName().equals(name), value);
    }

    @SuppressWarnings("unchecked")
    private static <R extends Record> R replaceFirst(R record, Predicate<RecordComponent> isMeant, Object value) {
        RecordComponent[] components = record.getClass().getRecordComponents();
        Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Object[] values = Stream.of(components)
                .map(component -> call(() -> component.getAccessor().invoke(record)))
                .toArray();
        values[Stream.of(components).map(isMeant::test).toList().indexOf(true)] = value;
        return (R) call(() -> record.getClass().getConstructor(types).newInstance(values));
    }

    /** The same object, but for what one method returns. */
    @SuppressWarnings("unchecked")
    static <T, V> T changing(Class<T> type, T real, String method, UnaryOperator<V> change) {
        return around(type, real, method, (_, result) -> change.apply((V) result.get()));
    }

    /** The same object, but for one method, which is given its arguments and a way to call the real one. */
    static <T> T around(Class<T> type, T real, String method, BiFunction<Object[], Supplier<Object>, Object> instead) {
        Stream.of(type.getMethods())
                .filter(one -> one.getName().equals(method))
                .findAny()
                .orElseThrow();
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, called, arguments) -> {
                    Supplier<Object> original = () -> call(() -> called.invoke(real, arguments));
                    return called.getName().equals(method) ? instead.apply(arguments, original) : original.get();
                }));
    }

    /** A hub that passes each report through that before it applies it. */
    static HubDependencies decoding(HubDependencies parts, UnaryOperator<Report> change) {
        return decodingFrames(
                parts, frame -> new Frame(frame.reports().stream().map(change).toList()));
    }

    static HubDependencies decodingFrames(HubDependencies parts, UnaryOperator<Frame> change) {
        return replace(
                parts,
                FrameCodec.class,
                changing(FrameCodec.class, parts.codec(), "decoder", (FrameCodec.Decoder decoder) ->
                        (FrameCodec.Decoder) bytes -> change.apply(decoder.decode(bytes))));
    }

    private interface Reflective {
        Object call() throws ReflectiveOperationException;
    }

    private static Object call(Reflective reflective) {
        try {
            return reflective.call();
        } catch (ReflectiveOperationException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }
}
