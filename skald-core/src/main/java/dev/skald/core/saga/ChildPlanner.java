package dev.skald.core.saga;

import dev.skald.api.Children;
import dev.skald.api.Result;
import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The part of {@link Planner} that encodes children's inputs, and their results. */
record ChildPlanner(TurnContext context) {
  /** One turn writes a row for each. */
  private static final int MAX_CHILDREN = 20_000;

  /** One piece for all of a step's children. Use it only inside the application's code. */
  Planner.Piece piece(RunningSaga saga, SagaModel model, int step, List<?> items) throws Failure {
    String name = model.step(step).name();
    if (items.size() > MAX_CHILDREN) {
      throw new Failure(
          ResultCode.TOO_LARGE, "step " + name + " may have up to " + MAX_CHILDREN + " children");
    }
    SagaModel plan = context.catalog.childOf(model, step);
    String type = plan.saga().name();
    Output out = new Output(256);
    plan.terms().writeTo(out);
    out.varint(items.size());
    Set<String> names = new HashSet<>();
    for (int i = 0; i < items.size() && out.size() <= Planner.MAX_MESSAGE_BYTES; i++) {
      Children.Item item = (Children.Item) items.get(i);
      if (!names.add(item.name())) {
        throw new Failure(
            ResultCode.FAILED, "two children of step " + name + " have the name " + item.name());
      }
      String id = model.saga().childId(saga.address.key(), name, item.name());
      Address.checkKey("A child's id, with its parent's,", id);
      byte[] input = plan.storeInput(item.input());
      context.catalog.address(type, id).writeTo(out);
      out.bytes(Failure.checkSize("a child's input", input, Request.MAX_BODY));
    }
    if (out.size() > Planner.MAX_MESSAGE_BYTES) {
      throw new Failure(ResultCode.TOO_LARGE, tooManyBytes());
    }
    Branch branch =
        new Branch(step, model.step(step).stage(), Branch.Kind.CHILDREN, new Address(type, ""));
    return new Planner.Piece(branch, "", out.finish(), null);
  }

  static String tooManyBytes() {
    return "a saga's messages, with its children's ids, inputs and results, may have up to "
        + Planner.MAX_MESSAGE_BYTES
        + " bytes";
  }

  /** A child's result as its parent's step takes it, or no bytes if that takes none. */
  byte[] resultFor(ParentLink link, RunningSaga child, SagaModel model, PlanProgress done)
      throws Failure {
    SagaModel parent = context.catalog.saga(link.key().parent().type(), link.version());
    if (parent == null || !parent.runs(link.step(), model)) {
      throw Failure.wrongBuild("this build lacks its parent's plan, or has changed its steps");
    }
    Codec<Object> codec = parent.signalCodec(link.step());
    Result<Object> result = model.saga().result();
    if (result == null || codec.type().hasRawClass(Void.class)) {
      return Bytes.EMPTY;
    }
    byte[] stored = context.user.runFirmly(child.address, () -> codec.toStore(done.decide(result)));
    return Failure.checkSize("a child's result", stored, Json.MAX_STEP_RESULT);
  }

  /** A decoder for each result of a branch's children. Use it as {@link #piece}. */
  List<Supplier<@Nullable Object>> results(RunningSaga saga, SagaModel model, int branch) {
    Codec<Object> codec = model.signalCodec(saga.branches.get(branch).step);
    boolean none = codec.type().hasRawClass(Void.class);
    return context.user.useShard(
        () -> {
          ChildRows children = new ChildRows(context.rows, saga, branch);
          return IntStream.range(0, children.count())
              .mapToObj(number -> decoder(codec, none ? Bytes.EMPTY : children.get(number).value()))
              .toList();
        });
  }

  private static Supplier<@Nullable Object> decoder(Codec<Object> codec, byte[] stored) {
    return () -> stored.length == 0 ? null : codec.fromStore(stored);
  }
}
