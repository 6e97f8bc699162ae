package dev.skald.node.training;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Plan;
import dev.skald.api.Refusal;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The made-up application: a library that lends books, and sends some of them by courier. */
public final class Library {
  private Library() {}

  public static App app(URI courier) {
    return App.named("training")
        .object("book", new Book(0))
        .object("member", new Member(0, 0, List.of()))
        .object("loan", new Loan(null, null))
        .saga(Saga.of("borrow", Borrow.class, Library::plan))
        .service(
            Service.of("courier", Courier.class, new Courier(courier))
                .withKeyLifetime(Duration.ofHours(3)));
  }

  private static Result<Void> plan(Plan<Borrow> plan) {
    plan.deadline(Duration.ofSeconds(30));
    plan.each("take", Borrow::items, item -> new Book.Take(item.copies).to(item.book));
    plan.step("count", (borrow, done) -> new Member.Count(borrow.items.size()).to(borrow.member));
    Result<Optional<String>> parcel =
        plan.stepIf(
            "send",
            (borrow, done) -> borrow.grams > 0,
            (borrow, done) -> new Courier.Send(done.id(), borrow.grams, borrow.address.town));
    return plan.step(
        "lend",
        (borrow, done) -> new Loan.Lend(borrow, done.get(parcel).orElse(null)).to(done.id()));
  }

  public record Borrow(
      String member,
      List<Item> items,
      long grams,
      boolean barred,
      Address address,
      @Nullable String remark) {
    public Borrow {
      items = List.copyOf(items);
    }
  }

  public record Item(String book, long copies) {}

  public record Address(String town) {}

  public record Book(long lent) {
    public record Take(long copies) implements Step<Book> {
      @Override
      public Book apply(Book book, Turn<Book> turn) {
        return new Book(book.lent + copies);
      }

      @Override
      public Book undo(Book book, Turn<Book> turn) {
        return new Book(book.lent - copies);
      }
    }
  }

  public record Member(long books, long visits, List<Notice> notices) {
    public record Count(int books) implements Step<Member> {
      @Override
      public Member apply(Member member, Turn<Member> turn) {
        return new Member(member.books + books, member.visits, member.notices);
      }

      @Override
      public Member undo(Member member, Turn<Member> turn) {
        return new Member(member.books - books, member.visits, member.notices);
      }
    }

    @Exposed
    public record Visit(long number, @Nullable String friend) implements Event<Member> {
      @Override
      public Member apply(Member member, Turn<Member> turn) {
        if (friend != null) {
          turn.send(new Visit(number, null), friend);
        }
        return new Member(member.books, member.visits + 1, member.notices);
      }
    }

    @Exposed
    public record Subscribe(String subject, long millis) implements Event<Member> {
      @Override
      public Member apply(Member member, Turn<Member> turn) {
        turn.schedule(subject, turn.now().plusMillis(millis), new Notify(subject));
        return member;
      }
    }

    public record Notify(String subject) implements Event<Member> {
      @Override
      public Member apply(Member member, Turn<Member> turn) {
        Notice notice = new Notice(subject, turn.now().toEpochMilli());
        return new Member(member.books, member.visits, List.of(notice));
      }
    }
  }

  public record Notice(String subject, long sentAt) {}

  public record Loan(@Nullable Borrow borrow, @Nullable String parcel) {
    public record Lend(Borrow borrow, @Nullable String parcel) implements Step<Loan> {
      @Override
      public Loan apply(Loan loan, Turn<Loan> turn) throws Refusal {
        if (borrow.barred) {
          throw new Refusal("the member is barred");
        }
        return new Loan(borrow, parcel);
      }

      @Override
      public Loan undo(Loan loan, Turn<Loan> turn) {
        return new Loan(null, null);
      }
    }
  }

  public record Courier(URI address) {
    public record Send(String loan, long grams, String town)
        implements HttpAction<Courier, String>, ExternalStep<Courier, String> {
      @Override
      public Http.Request request(Courier courier, Attempt attempt) {
        return Http.post(courier.address, this);
      }

      @Override
      public String read(Http.Response answer) throws Refusal {
        return switch (answer.status()) {
          case 200 -> answer.json(Parcel.class).id;
          case 422 -> throw Refusal.keyChecked("the courier does not go there");
          default -> throw answer.retryLater();
        };
      }

      @Override
      public CompletionStage<?> undo(Courier courier, String parcel, Attempt attempt) {
        return attempt.http(Http.post(courier.address, new Parcel(parcel)), answer -> parcel);
      }
    }
  }

  public record Parcel(String id) {}
}
