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
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.context.TurnContext;
import dev.skald.core.port.DamagedException;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.catalog.ServiceModel;
import dev.skald.model.catalog.UnavailableCodeException;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.deploy.Parts;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.value.Immutability;
import dev.skald.model.value.NoResult;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a plan's functions to learn a saga's next work, or its result. It changes nothing. */
final class Planner {

  static final int MAX_BRANCHES = 5000;
  private static final int MAX_CALLS = 100;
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
  private final SagaStore store;
  private final ChildPlanner children;

  Planner(TurnContext context, SagaStore store) {
    this.context = context;
    this.store = store;
    catalog = context.catalog;
    children = new ChildPlanner(context);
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

  /** Caches the parsed input for later steps, but only if it is immutable. */
  static void keepInput(RunningSaga saga, Object input, int bytes) {
    if (Immutability.holds(input)) {
      saga.input = input;
      saga.inputBytes = bytes;
    }
  }

  private Object inputOf(RunningSaga saga, SagaModel model) {
    Object input = saga.input;
    if (input == null) {
      byte[] json = originOf(saga).input();
      input = model.readInput(json);
      keepInput(saga, input, json.length);
    }
    return input;
  }

  /** Entering the shard from the application's code costs microseconds, which this mostly saves. */
  private SagaStore.Detail detailOf(RunningSaga saga, int index) {
    SagaStore.Detail kept = saga.branches.get(index).detail;
    return kept != null ? kept : context.user.useShard(() -> store.detail(saga, index));
  }

  /** The shard is entered for one row at a time, since nothing limits what is allocated there. */
  private Stream<FinalPages.Applied> pagedOut(RunningSaga saga) {
    return FinalPages.applied(
        saga, page -> context.user.useShard(() -> FinalPages.stored(context.rows, saga, page)));
  }

  private SagaStore.Origin originOf(RunningSaga saga) {
    SagaStore.Origin kept = saga.origin;
    return kept != null ? kept : context.user.useShard(() -> store.origin(saga));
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
    Done done = new Done(saga, model, saga.stages - 1);
    return context.user.runFirmly(
        saga.address,
        stageOf(saga),
        () -> next.wanted().apply(inputOf(saga, model), done, refusal));
  }

  /** The work of such a try. */
  Piece pieceOf(
      RunningSaga saga, SagaModel model, int step, StepOptions.Try<Object> next, String refusal)
      throws Failure {
    Done done = new Done(saga, model, saga.stages - 1);
    return context.user.runFirmly(
        saga.address,
        stageOf(saga),
        () -> {
          Object work = next.work().apply(inputOf(saga, model), done, refusal);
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
            () -> condition.get().test(inputOf(saga, model), model.readSignal(step, signal)));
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
      if (branch.hasDetail && branch.state == Branch.State.APPLIED) {
        SagaStore.Detail detail = detailOf(saga, index);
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
          && branch.state == Branch.State.APPLIED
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
    Done done = new Done(saga, model);
    List<?> all = workOf(entry, inputOf(saga, model), done);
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
    if (!context.agreement().writes(Format.V6)) {
      throw Failure.duringDeploy("a read must wait until every node has been upgraded");
    }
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

  private static byte[] checkSize(String what, byte[] json) throws Failure {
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
      boolean refused = branch.state == Branch.State.CLOSED || Tries.canAdvance(branch);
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
    return children.resultFor(parent, saga, model, new Done(saga, model));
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
    Object value = result == null ? null : NoResult.hidden(new Done(saga, model).value(result));
    if (value == null) {
      return SagaResult.NONE;
    }
    byte[] shown = shown(value);
    long typeHash = catalog.answerTypes().hashOfValue(value);
    List<String> classes = catalog.keptResults().namesIn(value);
    return new SagaResult(encodeResult(saga, value, shown), typeHash, classes, false);
  }

  /** It comes first, since all else reads the whole result, which may not fit in memory. */
  private static byte[] shown(Object result) throws Failure {
    int most = 2 * Request.MAX_BODY; // A near miss is told its size.
    byte[] json = Json.writeAnswerUpTo(result, most);
    if (json == null) {
      throw new Failure(
          ResultCode.TOO_LARGE,
          "the saga's result has over %d bytes, and the limit is %d"
              .formatted(most, Request.MAX_BODY));
    }
    return checkSize("the saga's result", json);
  }

  /**
   * A callback must get the result as it was, even one that a repeated start brings after the end.
   * Clients get it as its annotations show it. Each form has the limit on size to itself.
   */
  private byte[] encodeResult(RunningSaga saga, Object value, byte[] shown) throws Failure {
    ReplyTo replyTo = saga.hasCallback ? originOf(saga).replyTo() : null;
    ObjectModel object = replyTo == null ? null : catalog.object(replyTo.object().type());
    Handler callback = replyTo == null || object == null ? null : object.handler(replyTo.handler());
    byte[] stored =
        callback != null
            ? CallbackResults.store(catalog, callback.resultCodec(), value)
            : catalog.storeUndeclared(value);
    boolean onlyShown = callback == null && stored.length > Request.MAX_BODY;
    return Stored.shownAs(onlyShown ? Bytes.EMPTY : checkSize("the saga's result", stored), shown);
  }

  /** Use it only inside the application's code. */
  Progress progress(RunningSaga saga, SagaModel model) {
    return new Done(saga, model);
  }

  /** Reads earlier steps' results from their rows, as a plan's function asks for them. */
  private final class Done implements Progress {
    private final RunningSaga saga;
    private final SagaModel model;

    /** How many stages' results may be read. */
    private final int stages;

    /** Leads to those read before it. A race between a function's threads only costs a decoding. */
    private volatile @Nullable StepResults lastRead;

    /** A bit for each step that is known to have no results. A race only costs another look. */
    private BigInteger resultless = BigInteger.ZERO;

    Done(RunningSaga saga, SagaModel model) {
      this(saga, model, saga.stages);
    }

    Done(RunningSaga saga, SagaModel model, int stages) {
      this.stages = stages;
      this.saga = saga;
      this.model = model;
    }

    @Override
    public String id() {
      return saga.address.key();
    }

    @Override
    @SuppressWarnings({
      "unchecked",
      "NullAway"
    }) // The plan's types say what each result is; Void is null.
    public <R> R get(Result<R> result) {

      return (R) value(result);
    }

    @SuppressWarnings("unchecked")
    @Nullable Object value(Result<?> result) {
      return switch (result) {
        case Result.Mapped<?, ?> mapped ->
            ((Function<@Nullable Object, ?>) mapped.function()).apply(value(mapped.from()));
        case Planned<?, ?> step -> stepValue(step.index());
        case Result.FellBack step -> fellBack(step.index());
      };
    }

    private boolean fellBack(int step) {
      String own = pastStep(step).name();
      for (int i = 0; i < saga.branches.size(); i++) {
        Branch branch = saga.branches.get(i);
        if (branch.step == step
            && branch.onlyReads
            && branch.hasDetail
            && detailOf(saga, i).isDefault()) {
          return true;
        }
      }
      return Stream.concat(pagedOut(saga).map(FinalPages.Applied::branch), saga.branches.stream())
          .anyMatch(
              branch ->
                  branch.step == step
                      && branch.tryNumber() > 0
                      && !model.laterTry(step, branch.tryNumber()).name().equals(own));
    }

    private Plan.Entry<Object> pastStep(int step) {
      Plan.Entry<Object> entry = model.step(step);
      if (entry.stage() >= stages) {
        throw new IllegalStateException(
            "The result of " + entry.name() + " is used before that step has run");
      }
      return entry;
    }

    private @Nullable Object stepValue(int step) {
      Plan.Entry<Object> entry = pastStep(step);
      StepResults earlier = lastRead;
      while (earlier != null && earlier.step != step) {
        earlier = earlier.previous;
      }
      StepResults results = earlier != null ? earlier : findResults(step);
      return switch (entry.kind()) {
        case ONE, SIGNAL, CHILD -> results.decode(0);
        case OPTIONAL, CONDITIONAL_SIGNAL, OPTIONAL_SIGNAL ->
            results.isEmpty() ? Optional.empty() : Optional.ofNullable(results.decode(0));
        case EACH -> results.all();
        case CHILDREN -> entry.signalType() == Void.class ? null : results.all();
      };
    }

    private StepResults findResults(int step) {
      StepResults results = new StepResults(context.user, step, lastRead);
      if (saga.pages != null) {
        pagedOut(saga)
            .filter(done -> done.branch().step == step)
            .map(
                done ->
                    new PagedResult(context, saga, done, detail -> decode(done.branch(), detail)))
            .forEach(results::add);
      }
      for (int i = 0; i < saga.branches.size(); i++) {
        int index = i;
        Branch branch = saga.branches.get(i);
        if (branch.step == step && branch.kind == Branch.Kind.CHILDREN) {
          children.results(saga, model, i).forEach(results::add);
        } else if (branch.step == step && branch.state != Branch.State.CLOSED) {
          results.add(() -> decode(branch, branch.hasDetail ? detailOf(saga, index) : null));
        }
      }
      lastRead = results;
      return results;
    }

    private @Nullable Object decode(Branch branch, SagaStore.@Nullable Detail detail) {
      if (branch.isWait()) {
        if (saga.signal(model.step(branch.step).name()) == null) {
          return null; // Its time ran out.
        }
        byte[] signal = context.user.useShard(() -> store.signal(saga, branch.step));
        return model.readSignal(branch.step, signal);
      }
      if (branch.tryNumber() > 0
          && !model.laterTry(branch.step, branch.tryNumber()).givesResult()) {
        return null;
      }
      if (detail == null || detail.result().length == 0) {
        return noResult(branch.step);
      }
      String owner = branch.target.type();
      ServiceModel service = branch.kind == Branch.Kind.CALL ? catalog.service(owner) : null;
      ObjectModel object = branch.kind == Branch.Kind.CALL ? null : catalog.object(owner);
      ActionModel action = service == null ? null : service.action(detail.name());
      Handler handler = object == null ? null : object.handler(detail.name());
      if (action != null) {
        return action.hasResult() ? action.readKept(detail.result()) : noResult(branch.step);
      } else if (handler != null) {
        Codec<Object> codec = handler.resultCodec();
        return isVoid(codec) ? noResult(branch.step) : codec.fromStore(detail.result());
      }
      throw new UnreadableException(
          "it is the result of " + owner + "." + detail.name() + ", which is gone");
    }

    /** Stands for a result that the step did not give, if this build's plan expects none. */
    private @Nullable Object noResult(int index) {
      Plan.Entry<Object> step = model.step(index);
      if (!resultless.testBit(index) && mayExpectResults(step)) {
        throw new UnreadableException(
            "the step %s gave no result when it ran, and its function no longer gives work that has none. Make such a change only in another version of the plan"
                .formatted(step.name()));
      }
      resultless = resultless.setBit(index);
      return step.kind() == Plan.Kind.OPTIONAL ? NoResult.INSTANCE : null;
    }

    /**
     * A plan does not declare the type of a step's result, so only its work can show that it has
     * none. An optional step need not show that, since it gives the plan no null.
     */
    private boolean mayExpectResults(Plan.Entry<Object> step) {
      List<Codec<Object>> results = resultCodecsOf(step);
      return results.isEmpty()
          ? step.kind() != Plan.Kind.OPTIONAL
          : results.stream().noneMatch(Done::isVoid);
    }

    private List<Codec<Object>> resultCodecsOf(Plan.Entry<Object> step) {
      try {
        List<?> all = step.work().apply(inputOf(saga, model), this);
        return all.stream().map(this::resultCodecOf).toList();
      } catch (UnreadableException | DamagedException passedOn) {
        throw passedOn;
      } catch (Refusal | RuntimeException givesNoWork) {
        return List.of();
      }
    }

    private Codec<Object> resultCodecOf(Object work) {
      FinalWork.OnObject<?> addressed = addressed(work);
      return addressed != null
          ? catalog.handlerOf(addressed.message()).resultCodec()
          : catalog.actionOf((Action<?, ?>) work).resultCodec();
    }

    private static boolean isVoid(Codec<Object> codec) {
      return codec.type().hasRawClass(Void.class);
    }
  }
}
