package skycube.lab.codecs;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.wire.Frame;
import skycube.wire.FrameCodec;
import skycube.wire.Report;
import skycube.wire.StatelessFrameCodec;

/** Codes as another codec does, and appends each frame to a file in plain form, so that codecs can be compared on it. */
public record RecordingCodec(FrameCodec codec, Path file) implements FrameCodec {
    static List<Frame> read(Path file) throws IOException {
        var frames = new ArrayList<Frame>();
        for (var in = new ByteReader(Files.readAllBytes(file)); in.remaining() > 0; ) {
            frames.add(new StatelessFrameCodec().decoder().decode(in.bytes()));
        }
        return frames;
    }

    @Override
    public Encoder encoder() {
        Encoder real = codec.encoder();
        Encoder plain = new StatelessFrameCodec().encoder();
        return new Encoder() {
            @Override
            public void allowSymbolStreams() {
                real.allowSymbolStreams();
            }

            @Override
            public int add(Report report) {
                plain.add(report);
                return real.add(report);
            }

            @Override
            public byte[] finish() {
                append(plain.finish());
                return real.finish();
            }
        };
    }

    @Override
    public Decoder decoder() {
        return codec.decoder();
    }

    private void append(byte[] frame) {
        try {
            Files.write(file, new ByteWriter().bytes(frame).toArray(), CREATE, APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
