package skycube.site.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** A Java agent that turns each call of {@link FileChannel#force} into one of {@link FaultyDisk#force}. It needs only the JDK. */
public final class FaultyDiskAgent implements ClassFileTransformer {
    private static final ClassDesc CHANNEL = ClassDesc.of(FileChannel.class.getName());
    private static final ClassDesc DISK = ClassDesc.of(FaultyDisk.class.getName());

    /** Writes the agent's jar into that folder, and returns the options with which a JVM loads it. */
    static List<String> install(Path folder) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", FaultyDiskAgent.class.getName());
        Path jar = folder.resolve("faulty-disk.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return List.of("-javaagent:" + jar, "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED");
    }

    public static void premain(String options, Instrumentation jvm) {
        jvm.addTransformer(new FaultyDiskAgent());
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
        boolean maySync = loader == ClassLoader.getSystemClassLoader()
                && !name.contains("FaultyDisk")
                && new String(bytes, ISO_8859_1).contains("java/nio/channels/FileChannel");
        if (!maySync) {
            return null;
        }
        ClassFile format = ClassFile.of();
        return format.transformClass(
                format.parse(bytes), ClassTransform.transformingMethodBodies(FaultyDiskAgent::redirect));
    }

    private static void redirect(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call
                && call.owner().matches(CHANNEL)
                && call.name().equalsString("force")) {
            code.invokestatic(DISK, "force", call.typeSymbol().insertParameterTypes(0, CHANNEL));
        } else {
            code.with(element);
        }
    }
}
