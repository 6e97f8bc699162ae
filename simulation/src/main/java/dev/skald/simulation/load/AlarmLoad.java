package dev.skald.simulation.load;

import dev.skald.api.Event;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Alarm;
import dev.skald.simulation.lab.Metronome;
import dev.skald.simulation.lab.Procession;
import dev.skald.testkit.cluster.Timeline;
import java.util.List;

/** Sets, replaces and cancels schedules, and deletes their objects. */
public final class AlarmLoad implements Load {
  private final Client client;
  private final Dice dice;
  private final Timeline time;
  private final List<String> alarms;
  private final List<String> names;
  private int tokens;

  public AlarmLoad(Client client, Dice dice, Timeline time) {
    this.client = client;
    this.dice = dice;
    this.time = time;
    alarms = dice.keys("a", 4);
    names = dice.keys("s", 12);
  }

  @Override
  public void act() {
    String alarm = dice.pick(alarms);
    String name = dice.pick(names);
    if (dice.chance(0.2)) {
      client.persist(client.call("metronome", alarm, wind(name)));
    }
    if (dice.chance(0.03)) {
      client.persist(client.call("procession", alarm, form()));
    }
    Event<Alarm> message = message(name);
    client.persist(client.call("alarm", alarm, message));
    if (message instanceof Alarm.Once once && dice.chance(0.5)) {
      // A renewal that lands about when the time-out falls due.
      long delay = once.at() - time.trueMillis() + dice.between(-5, dice.pick(List.of(5, 300)));
      if (delay > 0 && delay < 5000) {
        client.later(delay, () -> client.persist(renewal(alarm, name)));
      }
    }
  }

  private Metronome.Wind wind(String name) {
    long at = time.trueMillis() + dice.between(-2000, 500);
    Metronome.Retime retime = new Metronome.Retime(dice.between(5, 200), dice.flaw());
    return new Metronome.Wind(name, dice.between(5, 200), at, retime);
  }

  private Procession.Form form() {
    long at = time.trueMillis() + dice.between(-100, 500);
    return new Procession.Form(
        dice.between(2, 100), at, dice.chance(0.5) ? 12_000 : 0, dice.flaw());
  }

  /** By a client, an event, or a saga's step and its undo. */
  private Request renewal(String alarm, String name) {
    return switch (dice.between(1, 4)) {
      case 1 -> client.call("alarm", dice.pick(alarms), new Alarm.Forward(alarm, once(name)));
      case 2 -> {
        Alarm.Snooze snooze =
            new Alarm.Snooze(
                alarm, once(name), dice.chance(0.7) ? once(name) : null, dice.chance(0.3));
        yield Request.start(Alarm.Snooze.SAGA.name(), client.newName("z"), Json.write(snooze), 0);
      }
      default -> client.call("alarm", alarm, message(name));
    };
  }

  private Alarm.Once once(String name) {
    long at = time.trueMillis() + dice.between(-100, dice.pick(List.of(300, 4000, 300_000)));
    return new Alarm.Once(name, ++tokens, at, dice.flaw());
  }

  private Event<Alarm> message(String name) {
    int roll = dice.between(1, 100);
    if (roll <= 65) {
      return once(name);
    }
    if (roll <= 85) {
      return new Alarm.Repeat(
          name, ++tokens, dice.between(5, 1000), dice.between(1, 4), dice.flaw());
    }
    return roll <= 97 ? new Alarm.Disarm(name) : new Alarm.Scrap();
  }

  @Override
  public void audit() {
    for (String key : alarms) {
      Alarm alarm = client.state("alarm", key, Alarm.class);
      Invariant.SCHEDULES_ONCE_NEVER_EARLY.require(
          alarm.wrong().isEmpty() && alarm.armed().isEmpty(),
          () -> "alarm/" + key + " is " + alarm);
      Metronome metronome = client.state("metronome", key, Metronome.class);
      Invariant.SCHEDULES_ONCE_NEVER_EARLY.require(
          metronome.wrong().isEmpty() && metronome.beatsLeft() == 0,
          () -> "metronome/" + key + " is " + metronome);
      Procession procession = client.state("procession", key, Procession.class);
      Invariant.SCHEDULES_ONCE_NEVER_EARLY.require(
          procession.wrong().isEmpty() && procession.left() == 0,
          () -> "procession/" + key + " is " + procession);
    }
  }
}
