package dev.skald.cli.ops;

import dev.skald.cli.admin.AssumeLostCommand;
import dev.skald.cli.admin.DrainCommand;
import dev.skald.cli.admin.EndRecoveryCommand;
import dev.skald.cli.admin.FoundCommand;
import dev.skald.cli.admin.GuardCommand;
import dev.skald.cli.admin.HomeCommand;
import dev.skald.cli.admin.LeadNothingCommand;
import dev.skald.cli.admin.NodesCommand;
import dev.skald.cli.admin.RebuildCommand;
import dev.skald.cli.admin.ReleaseCallsCommand;
import dev.skald.cli.admin.ReplicasCommand;
import dev.skald.cli.admin.SplitCommand;
import dev.skald.cli.admin.StatusCommand;
import java.util.List;

/** The operator's commands, for the root command to list. */
public final class Ops {
  public static final List<Class<?>> COMMANDS =
      List.of(
          StatusCommand.class,
          FoundCommand.class,
          GuardCommand.class,
          NodesCommand.class,
          DrainCommand.class,
          RebuildCommand.class,
          LeadNothingCommand.class,
          ReplicasCommand.class,
          HomeCommand.class,
          SplitCommand.class,
          CallCommand.class,
          GetCommand.class,
          JournalCommand.class,
          SagaCommand.class,
          SchedulesCommand.class,
          ObjectsCommand.class,
          SagasCommand.class,
          FindCommand.class,
          ExportCommand.class,
          FollowCommand.class,
          RunningCommand.class,
          RouteCommand.class,
          StalledCommand.class,
          RetryCommand.class,
          ReleaseCallsCommand.class,
          EndRecoveryCommand.class,
          PauseCommand.class,
          ResumeCommand.class,
          CancelCommand.class,
          PurgeCommand.class,
          ResolveCommand.class,
          DismissCommand.class,
          BulkCommand.class,
          AssumeLostCommand.class);

  private Ops() {}
}
