import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.List;

/** Build 2 adds a post's comments, which have replies. Build 3 adds each author's address, which clients never see. */
public class Shop {
  public record Comment(String text, List<Comment> replies, Unknown rest) {} // build 2
  public record Comment( // build 3
      String text, // build 3
      List<Comment> replies, // build 3
      @Added("\"\"") @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String email, // build 3
      Unknown rest) {} // build 3

  public record Post(String title) { // build 1
  public record Post(String title, List<Comment> comments) { // build 2,3
    static final Post NONE = new Post(""); // build 1
    static final Post NONE = new Post("", List.of()); // build 2,3

    @Exposed public record Discuss(String email, boolean replied) implements Event<Post> {
      public Post apply(Post old, Turn<Post> turn) {
        return old; // build 1,2
        List<Comment> replies = replied ? List.of(new Comment("So do I", List.of(), email, Unknown.NONE)) : List.of(); // build 3
        return new Post("News", List.of(new Comment("I agree", replies, email, Unknown.NONE))); // build 3
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("post", Post.NONE).addToFeed("post"));
  }
}
