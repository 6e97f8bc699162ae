import dev.skald.api.*;
import dev.skald.node.Skald;

public class Diary {
  public record Page(String text) {
    /** Only the state has the text backwards, so the journal does not show it. */
    @Exposed
    public record Write(String text) implements Event<Page> {
      public Page apply(Page page, Turn<Page> turn) {
        return new Page(new StringBuilder(text).reverse().toString());
      }
    }

    @Exposed
    public record Forget() implements Event<Page> {
      public Page apply(Page page, Turn<Page> turn) {
        turn.delete();
        return page;
      }
    }

    public record Look() implements StepWithResult<Page, String> {
      public Reply<Page, String> apply(Page page, Turn<Page> turn) {
        return turn.reply(page, "seen");
      }

      public Page undo(Page page, String result, Turn<Page> turn) {
        return page;
      }
    }
  }

  public record Secret(String text) {}

  static final Saga<Secret, String> VISIT =
      Saga.of(
          "visit",
          Secret.class,
          plan -> plan.step("look", (secret, done) -> new Page.Look().to(done.id())));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("diary").object("page", new Page("")).saga(VISIT));
  }
}
