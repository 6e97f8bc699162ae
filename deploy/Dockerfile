# An image of one Skald node. docs/containers.md says how to build and run it.
# Build it in a folder that holds Skald's archive, and your application's jars in app/.
FROM eclipse-temurin:25-jre

RUN useradd --system --uid 10001 --user-group skald \
 && install --directory --owner skald --group skald /var/lib/skald
ADD skald-*.tar.gz /opt/
RUN mv /opt/skald-* /opt/skald
COPY app/ /opt/app/

ENV PATH=/opt/skald/bin:$PATH
ENV SKALD_DATA=/var/lib/skald/data
ENV SKALD_CACHE=/opt/skald/cache
# Makes the cache with which nodes start fast. It must come after the last change to the jars.
RUN skald train --classpath "/opt/app/*" && chmod -R a+rX /opt/skald
VOLUME /var/lib/skald
USER 10001:10001
# Clients, and then peers.
EXPOSE 9010 9011

# The node takes the script's place as process 1, so it gets SIGTERM and hands over its shards.
ENTRYPOINT ["skald", "node", "--classpath", "/opt/app/*"]
CMD ["--main", "com.example.Main", "/etc/skald/node.toml"]
