# In an unpacked release: docker build -f deploy/Dockerfile -t tenure:VERSION .
FROM eclipse-temurin:25-jdk

COPY bin /opt/tenure/bin
COPY lib /opt/tenure/lib
# The start-up cache fits one build of the JDK, so it is made here unless the release has it.
RUN /opt/tenure/bin/tenure prepare
RUN useradd --uid 10001 --user-group --home-dir /var/lib/tenure tenure \
    && install -d -o 10001 -g 10001 -m 700 /var/lib/tenure

ENV PATH=/opt/tenure/bin:$PATH
ENV XDG_CACHE_HOME=/tmp
USER 10001:10001
EXPOSE 7400 7480
ENTRYPOINT ["tenure"]
