package io.tenure.client;

import io.tenure.protocol.wire.Failure;
import java.util.function.Consumer;
import java.util.function.Function;

/** Gets a call's one outcome on the client's thread, possibly before the call returns. */
public interface Callback<T> {
  void done(T result);

  /** {@code UNKNOWN} if any attempt may have taken effect; with any other code none did. */
  void failed(Failure failure);

  static <T> Callback<T> of(Consumer<? super T> onResult, Consumer<Failure> onFailure) {
    return new Callback<>() {
      @Override
      public void done(T result) {
        onResult.accept(result);
      }

      @Override
      public void failed(Failure failure) {
        onFailure.accept(failure);
      }
    };
  }

  /** The same callback, for a result that must be converted first. */
  default <S> Callback<S> from(Function<S, T> convert) {
    return of(result -> done(convert.apply(result)), this::failed);
  }
}
