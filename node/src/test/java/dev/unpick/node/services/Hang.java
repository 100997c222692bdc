package dev.unpick.node.services;

import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.Semaphore;

/** Code that seems to come from {@code shop.jar}, and waits inside the JDK. */
public final class Hang {
  private Hang() {}

  public static Runnable until(Semaphore release) {
    try {
      var waits =
          MethodHandles.publicLookup()
              .bind(release, "acquireUninterruptibly", MethodType.methodType(void.class));
      return (Runnable)
          Proxy.newProxyInstance(
              new ClassLoader("shop.jar", Hang.class.getClassLoader()) {},
              new Class<?>[] {Runnable.class},
              MethodHandleProxies.asInterfaceInstance(
                  InvocationHandler.class,
                  MethodHandles.dropArguments(
                      waits, 0, Object.class, Method.class, Object[].class)));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The JDK has that method", e);
    }
  }
}
