package dev.skald.core.saga;

import dev.skald.api.Action;
import dev.skald.api.Children;
import dev.skald.api.FinalWork;
import dev.skald.api.Plan;
import dev.skald.api.Planned;
import dev.skald.api.Progress;
import dev.skald.api.Refusal;
import dev.skald.api.Result;
import dev.skald.api.StepOptions;
import dev.skald.api.Work;
import dev.skald.core.call.Call;
import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.catalog.UnavailableCodeException;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.deploy.Parts;
import dev.skald.model.json.Codec;
import dev.skald.model.value.NoResult;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a plan's functions to learn a saga's next work, or its result. It changes nothing. */
final class Planner {
  static final int MAX_BRANCHES = 5000;
  static final int MAX_CALLS = 100;
  static final int MAX_MESSAGE_BYTES = 4 << 20;

  private static final Address SIGNAL = new Address("signal", "");

  /**
   * A branch that is about to start, with its message.
   *
   * @param callName what its action declares, if it is one of a step's several calls
   * @param byDefault a read's default result, or no bytes
   */
  record Piece(
      Branch branch, String name, byte[] body, @Nullable String callName, byte[] byDefault) {
    Piece(Branch branch, String name, byte[] body, @Nullable String callName) {
      this(branch, name, body, callName, Bytes.EMPTY);
    }
  }

  private final TurnContext context;
  private final Catalog catalog;
  private final SagaReader reader;
  private final ChildPlanner children;

  Planner(TurnContext context, SagaStore store) {
    this.context = context;

    catalog = context.catalog;
    children = new ChildPlanner(context);
    reader = new SagaReader(context, store, children);
  }

  /** The plan that the saga started with, if this build has it. */
  @Nullable SagaModel planOf(RunningSaga saga) {
    if (saga.plan == null) {
      SagaModel model = catalog.saga(saga.address.type(), saga.terms.version());
      saga.plan = model != null && model.terms().shape() == saga.terms.shape() ? model : null;
    }
    return saga.plan;
  }

  /** Why a saga with no {@link #planOf} can't go on. */
  static String lacking(RunningSaga saga) {
    return "this build lacks version "
        + saga.terms.version()
        + " of its plan, or has changed its steps";
  }

  /** The name of the first step of the saga's next stage, or empty. */
  static String nextStep(RunningSaga saga, SagaModel model) {
    return model.saga().steps().stream()
        .filter(step -> step.stage() == saga.stages)
        .map(Plan.Entry::name)
        .findFirst()
        .orElse("");
  }

  String stepName(RunningSaga saga, int step) {
    SagaModel model = planOf(saga);
    return model == null ? "step " + (step + 1) : model.step(step).name();
  }

  /** That of its step or, if it is one, of its fallback. */
  String workName(RunningSaga saga, Branch branch) {
    SagaModel model = planOf(saga);
    return model == null || branch.tryNumber() == 0
        ? stepName(saga, branch.step)
        : model.laterTry(branch.step, branch.tryNumber()).name();
  }

  /** That of its step, unless it is a fallback or a further round. */
  String tryName(RunningSaga saga, Branch branch) {
    SagaModel model = planOf(saga);
    return model == null || branch.tryNumber() == 0
        ? stepName(saga, branch.step)
        : model.laterTry(branch.step, branch.tryNumber()).label();
  }

  /** A look ahead runs the next stage's functions too, so it counts as the same work. */
  static byte[] stageOf(RunningSaga saga) {
    return new byte[] {(byte) (saga.stages >> Byte.SIZE), (byte) saga.stages};
  }

  /** The work of the saga's next stage. */
  List<Piece> nextStage(RunningSaga saga, SagaModel model) throws Failure {
    return context.user.runFirmly(
        saga.address,
        stageOf(saga),
        () -> {
          List<Piece> pieces = new ArrayList<>();
          for (int step = 0; step < model.saga().steps().size(); step++) {
            if (model.step(step).stage() == saga.stages) {
              addPieces(saga, model, step, pieces);
            }
          }
          checkLimits(saga, pieces);
          requireStaying(saga, pieces);
          return pieces;
        });
  }

  /** Whether that try of a step in the running stage is to follow a refusal. */
  boolean wants(RunningSaga saga, SagaModel model, StepOptions.Try<Object> next, String refusal)
      throws Failure {
    PlanProgress done = new PlanProgress(reader, saga, model, saga.stages - 1);
    return context.user.runFirmly(
        saga.address,
        stageOf(saga),
        () ->
            done.decide(
                past -> next.wanted().apply(reader.inputOf(saga, model), past, refusal),
                wanted -> wanted));
  }

  /** The work of such a try. */
  Piece pieceOf(
      RunningSaga saga, SagaModel model, int step, StepOptions.Try<Object> next, String refusal)
      throws Failure {
    PlanProgress done = new PlanProgress(reader, saga, model, saga.stages - 1);
    return context.user.runFirmly(
        saga.address,
        stageOf(saga),
        () -> {
          Object work =
              done.decide(
                  past -> next.work().apply(reader.inputOf(saga, model), past, refusal),
                  Object::getClass);
          Piece piece = piece(model, step, work);
          checkLimits(saga, List.of(piece));
          requireStaying(saga, List.of(piece));
          return piece;
        });
  }

  /** Whether a wait takes that stored signal. */
  boolean matches(RunningSaga saga, SagaModel model, int step, byte[] signal) throws Failure {
    var condition = model.step(step).options().matching();
    return condition.isEmpty()
        || context.user.runFirmly(
            saga.address,
            UserCode.inputOf("match", signal),
            () ->
                condition.get().test(reader.inputOf(saga, model), model.readSignal(step, signal)));
  }

  /** Work that the next build could neither do nor undo waits for that build to plan it afresh. */
  private void requireStaying(RunningSaga saga, List<Piece> pieces) throws Refusal, Failure {
    Agreement agreement = context.agreement();
    if (agreement.staying() == null) {
      return;
    }
    if (!agreement.isLeaving(Parts.BEGUN_TREES)) {
      if (saga.isInTree()) {
        return;
      }
      if (pieces.stream().anyMatch(piece -> piece.branch().kind == Branch.Kind.CHILDREN)
          && !holdsUpDeploy(saga, agreement)) {
        throw Failure.duringDeploy("its children wait for an upgrade to be checked");
      }
    }
    List<String> leaving =
        pieces.stream()
            .filter(
                piece -> !piece.branch().isWait() && piece.branch().kind != Branch.Kind.CHILDREN)
            .flatMap(piece -> partsOf(saga, piece))
            .filter(agreement::isLeaving)
            .toList();
    if (!leaving.isEmpty() && !holdsUpDeploy(saga, agreement)) {
      throw Failure.duringDeploy(UnavailableCodeException.reason(leaving.getFirst()));
    }
  }

  /** The deploy waits for such a saga to end, so it must not wait for the deploy. */
  private boolean holdsUpDeploy(RunningSaga saga, Agreement agreement) throws Refusal, Failure {
    for (int i = 0; i < saga.branches.size(); i++) {
      int index = i;
      Branch branch = saga.branches.get(i);
      if (branch.hasDetail && branch.state() == Branch.State.APPLIED) {
        SagaStore.Detail detail = reader.detailOf(saga, index);
        if (SagaNeeds.needs(saga, branch, detail)
            && agreement.isLeaving(branch.part(detail.name()))) {
          return true;
        }
      }
    }
    return mayUndoLeavingStep(saga, agreement);
  }

  /** Only their objects know the handlers of its applied steps, so it asks its plan again. */
  private boolean mayUndoLeavingStep(RunningSaga saga, Agreement agreement)
      throws Refusal, Failure {
    SagaModel model = planOf(saga);
    if (model == null || saga.status != SagaRow.Status.RUNNING) {
      return false;
    }
    Set<Integer> asked = new HashSet<>();
    for (Branch branch : saga.branches) {
      if (branch.kind == Branch.Kind.OBJECT
          && branch.state() == Branch.State.APPLIED
          && branch.tryNumber() == 0
          && asked.add(branch.step)) {
        List<Piece> sent =
            context.user.ifKnown(
                () -> addPieces(saga, model, branch.step, new ArrayList<>()), List.of());
        if (sent.stream().flatMap(piece -> partsOf(saga, piece)).anyMatch(agreement::isLeaving)) {
          return true;
        }
      }
    }
    return false;
  }

  private static Stream<String> partsOf(RunningSaga saga, Piece piece) {
    Branch branch = piece.branch();
    boolean undoable = branch.kind == Branch.Kind.OBJECT && saga.status == SagaRow.Status.RUNNING;
    String own = branch.part(piece.name());
    return undoable
        ? Stream.of(Parts.undo(branch.target.type(), piece.name()), own)
        : Stream.of(own);
  }

  /**
   * Why a saga that has come to its point of no return could never finish, or null. It looks at all
   * the work that needs no result of a final step. A function that throws is left for its own time.
   * It fails only if the node can't look just now.
   */
  @Nullable String whyNotFinish(RunningSaga saga, SagaModel model) throws Failure {
    UserCode.Code<byte[]> lookAhead =
        () -> {
          List<Piece> pieces = new ArrayList<>();
          for (int i = 0; i < model.saga().steps().size(); i++) {
            int step = i;
            Plan.Entry<Object> entry = model.step(step);
            if (entry.stage() >= saga.stages && !entry.kind().waits()) {
              pieces.addAll(
                  context.user.ifKnown(
                      () -> addPieces(saga, model, step, new ArrayList<>()), List.of()));
              checkLimits(saga, pieces);
            }
          }
          return context.user.ifKnown(() -> resultOf(saga, model).stored(), Bytes.EMPTY);
        };
    try {
      context.user.runFirmly(saga.address, stageOf(saga), lookAhead);
      return null;
    } catch (Failure failure) {
      if (failure.code() == ResultCode.BUSY) {
        throw failure;
      }
      return failure.code() == ResultCode.TOO_LARGE ? failure.reason() : null;
    }
  }

  private List<Piece> addPieces(RunningSaga saga, SagaModel model, int step, List<Piece> pieces)
      throws Failure {
    Plan.Entry<Object> entry = model.step(step);
    int first = pieces.size();
    PlanProgress done = new PlanProgress(reader, saga, model);
    List<?> all =
        done.<List<?>>decide(
            past -> workOf(entry, reader.inputOf(saga, model), past),
            work -> work.stream().map(Object::getClass).toList());
    if (entry.work() instanceof Children && !all.isEmpty()) {
      pieces.add(children.piece(saga, model, step, all));
      return pieces;
    }
    for (Object work : all) {
      pieces.add(entry.kind().waits() ? wait(step, entry) : piece(model, step, work));
    }
    for (int i = first; i < pieces.size(); i++) {
      if (pieces.get(i).callName() != null) {
        requireDistinctNames(entry, pieces.subList(i, pieces.size()));
        break;
      }
    }
    return pieces;
  }

  private static void requireDistinctNames(Plan.Entry<Object> step, List<Piece> pieces)
      throws Failure {
    Set<List<String>> names = new HashSet<>();
    for (Piece piece : pieces) {
      String name = piece.callName();
      if (name != null && !names.add(List.of(piece.branch().target.type(), piece.name(), name))) {
        throw new Failure(
            ResultCode.TOO_LARGE,
            "two calls of " + piece.name() + " in step " + step.name() + " have the name " + name);
      }
    }
  }

  private static List<?> workOf(Plan.Entry<Object> step, Object input, Progress done)
      throws Failure {
    try {
      return step.work().apply(input, done);
    } catch (Refusal refusal) {
      throw new Failure(ResultCode.REFUSED, String.valueOf(refusal.getMessage()));
    }
  }

  private static Piece wait(int step, Plan.Entry<Object> entry) {
    Branch.Kind kind =
        entry.kind() == Plan.Kind.OPTIONAL_SIGNAL
            ? Branch.Kind.OPTIONAL_SIGNAL
            : Branch.Kind.SIGNAL;
    return new Piece(new Branch(step, entry.stage(), kind, SIGNAL), "", Bytes.EMPTY, null);
  }

  /** Null for an action. */
  static FinalWork.@Nullable OnObject<?> addressed(Object work) {
    if (work instanceof Work.OnObject<?> step) {
      return new FinalWork.OnObject<>(step.step(), step.key());
    }
    return work instanceof FinalWork.OnObject<?> message ? message : null;
  }

  private Piece piece(SagaModel model, int step, Object work) throws Failure {
    Plan.Entry<Object> entry = model.step(step);
    int stage = entry.stage();
    FinalWork.OnObject<?> addressed = addressed(work);
    if (addressed != null) {
      Handler handler = catalog.handlerOf(addressed.message());
      boolean fits =
          switch (handler.kind()) {
            case STEP, STEP_WITH_RESULT -> true;
            case EVENT, COMMAND -> work instanceof FinalWork.OnObject;
            case QUERY, CALLBACK -> false;
          };
      if (!fits) {
        throw new Failure(ResultCode.FAILED, handler.name() + " is not a step");
      }
      checkKey("An object's key", addressed.key());
      Branch branch =
          new Branch(
              step, stage, Branch.Kind.OBJECT, catalog.address(handler.owner(), addressed.key()));
      return new Piece(branch, handler.name(), encode(handler.codec(), addressed.message()), null);
    }
    ActionModel action = catalog.actionOf((Action<?, ?>) work);
    String callName = entry.kind() == Plan.Kind.EACH ? ((Action<?, ?>) work).callName() : null;
    if (callName != null) {
      checkKey("A call's name", callName);
    }
    Branch branch = new Branch(step, stage, Branch.Kind.CALL, new Address(action.service(), ""));
    branch.onlyReads = action.onlyReads() && stage < model.saga().firstFinalStage();
    byte[] byDefault = branch.onlyReads ? defaultOf(entry, action) : Bytes.EMPTY;
    return new Piece(branch, action.name(), encode(action.codec(), work), callName, byDefault);
  }

  private byte[] defaultOf(Plan.Entry<Object> step, ActionModel read) throws Failure {
    Object value = step.options().byDefault().orElse(null);
    return value == null
        ? Bytes.EMPTY
        : Failure.checkSize("a default", read.resultCodec().toStore(value), Call.MAX_RESULT);
  }

  private static void checkKey(String what, String key) throws Failure {
    try {
      Address.checkKey(what, key);
    } catch (IllegalArgumentException invalid) {
      throw new Failure(ResultCode.TOO_LARGE, String.valueOf(invalid.getMessage()));
    }
  }

  private static byte[] encode(Codec<Object> codec, Object message) throws Failure {
    return checkSize("a step's message", codec.toStore(message));
  }

  static byte[] checkSize(String what, byte[] json) throws Failure {
    try {
      return Failure.checkSize(what, json, Request.MAX_BODY);
    } catch (Failure failure) {
      throw new Failure(ResultCode.TOO_LARGE, failure.reason());
    }
  }

  /** Keeps all that one turn of a saga can write well inside one log entry. */
  private void checkLimits(RunningSaga saga, List<Piece> pieces) throws Failure {
    if (saga.status == SagaRow.Status.FINISHING) {
      return; // Work after the decision is never undone, so it is stored and run a page at a time.
    }
    long bytes = saga.messageBytes;
    int calls = 0;
    for (Piece piece : pieces) {
      bytes += size(saga, piece);
      calls += piece.branch().kind == Branch.Kind.CALL ? 1 : 0;
    }
    for (Branch branch : saga.branches) {
      boolean refused = branch.state() == Branch.State.CLOSED || Tries.canAdvance(branch);
      calls += branch.kind == Branch.Kind.CALL && !refused ? 1 : 0;
    }
    if (saga.branches.size() + pieces.size() > MAX_BRANCHES
        || calls > MAX_CALLS
        || bytes > MAX_MESSAGE_BYTES) {
      throw new Failure(
          ResultCode.TOO_LARGE,
          "a saga may have up to %d pieces of work, %d of them calls, and %d bytes of messages; divide it among children"
              .formatted(MAX_BRANCHES, MAX_CALLS, MAX_MESSAGE_BYTES));
    }
  }

  static int size(RunningSaga saga, Piece piece) {
    return piece.body().length + piece.branch().target.size() + saga.address.size();
  }

  /** The result of a saga whose steps have all applied, or none if it is null. */
  SagaResult result(RunningSaga saga, SagaModel model) throws Failure {
    return hasNoResult(saga, model)
        ? SagaResult.NONE
        : context.user.runFirmly(saga.address, stageOf(saga), () -> resultOf(saga, model));
  }

  /** The result of a child that has done all that can be undone, as its parent takes it. */
  byte[] resultFor(ParentLink parent, RunningSaga saga, SagaModel model) throws Failure {
    return children.resultFor(parent, saga, model, new PlanProgress(reader, saga, model));
  }

  /** Whether that shows without running any of the application's code. */
  private static boolean hasNoResult(RunningSaga saga, SagaModel model) {
    return model.saga().result() instanceof Planned<?, ?> step
        && model.step(step.index()).kind() == Plan.Kind.ONE
        && !saga.branches.isEmpty()
        && saga.branches.getLast().step == step.index()
        && !saga.branches.getLast().hasDetail;
  }

  private SagaResult resultOf(RunningSaga saga, SagaModel model) throws Failure {
    Result<?> result = model.saga().result();
    Object value =
        result == null
            ? null
            : NoResult.hidden(new PlanProgress(reader, saga, model).decide(result));
    return value == null ? SagaResult.NONE : ResultEncoder.encode(reader, saga, value);
  }

  /** Use it only inside the application's code. */
  Progress progress(RunningSaga saga, SagaModel model) {
    return new PlanProgress(reader, saga, model);
  }
}
