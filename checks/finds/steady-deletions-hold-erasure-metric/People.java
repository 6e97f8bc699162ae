import dev.skald.api.*;
import dev.skald.node.Skald;

public class People {
  static final Keyed<String> NOTES = new Keyed<>("notes", String.class);

  public record Person(long notes) {
    @Exposed
    public record Note() implements Event<Person> {
      public Person apply(Person person, Turn<Person> turn) {
        turn.put(NOTES, "first", "hello");
        return new Person(1);
      }
    }

    @Exposed
    public record Forget() implements Event<Person> {
      public Person apply(Person person, Turn<Person> turn) {
        turn.delete();
        return person;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("people").object("person", new Person(0)));
  }
}
